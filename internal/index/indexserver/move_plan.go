package indexserver

import "math/rand/v2"

const (
	// A cell gives ranges to one that has less than this share of its load, or of its size. That
	// keeps every cell within 10% of the mean.
	minTargetShare = 0.91
	// A range moves only if the cells differ by moveMargin times its amount, so it does not move back.
	moveMargin = 1.3
)

// movePlan is one leader's part in evening out an amount, load or size, between its cell and others.
// The cell's leaders decide independently, and together give away about its excess over the mean.
type movePlan struct {
	ownAmount, meanAmount float64
	targets               []moveTarget
	// quota starts as the cell's excess. The caller scales it to this leader's share.
	quota float64
}

type moveTarget struct {
	cellID uint32
	amount float64
}

func newMovePlan(ownAmount float64, cells []cellLoad, getAmount func(cellLoad) float64) *movePlan {
	plan, sum := &movePlan{ownAmount: ownAmount}, ownAmount
	for _, cell := range cells {
		plan.targets = append(plan.targets, moveTarget{cell.cell.Id, getAmount(cell)})
		sum += getAmount(cell)
	}
	plan.meanAmount = sum / float64(len(cells)+1)
	plan.quota = ownAmount - plan.meanAmount
	return plan
}

func (p *movePlan) findLowestAmount() float64 {
	lowest := p.ownAmount
	for _, target := range p.targets {
		lowest = min(lowest, target.amount)
	}
	return lowest
}

// chooseCell returns the destination of a range with the given amount, or 0 if the range stays. A
// cell is drawn in proportion to what it lacks, and the end of the quota is rounded at random.
func (p *movePlan) chooseCell(amount float64) (cellID uint32) {
	totalDeficit := 0.0
	for _, target := range p.targets {
		deficit := p.meanAmount - target.amount
		if deficit > 0 && target.amount < minTargetShare*p.ownAmount && p.ownAmount-target.amount > moveMargin*amount {
			if totalDeficit += deficit; rand.Float64()*totalDeficit < deficit {
				cellID = target.cellID
			}
		}
	}
	if cellID == 0 || amount == 0 {
		return 0
	}
	isWithinQuota := rand.Float64()*amount < p.quota
	if p.quota -= amount; !isWithinQuota {
		return 0
	}
	return cellID
}
