# XML attributes took a gateway past memory_limit

## Found

A model that tested the cluster under stress.

## Symptom

Fifteen bodies of 4 MiB, each with 838,000 attributes, took over 1 GiB.

## Cause

The decoder builds all attributes of a tag at once, with about ten times their size.

## Fix

An element has at most 32 attributes. That check alone comes after the allocation, so a scan first bounds the equals signs between
two `<`.

## Test

`TestXMLAttributesAreBounded`.

## Cost

One more pass over each XML body.
