# A pre-split moved a range to a cell that balancing would refuse

## Found

By a model that read the code. A test on an in-process index confirmed it.

## Symptom

Tomorrow's range was assigned to the cell of today's, although a node of that cell was down.

## Cause

Only the balancer checked a destination for down nodes and space.

## Fix

A pre-split applies the same checks. It is repeated, so the move follows once the cell is fit.

## Test

`TestPresplitMovesNoRangeToACellWithADownNode`.

## Cost

One call to the destination before each move. During a site outage, tomorrow's ranges stay in their cell.
