package s3

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/flow"
)

// Every check of a request holds on r.clusterMap. Only switchMap replaces the map of an admitted request.

// optionalRefreshTimeout outlasts an election of control.
const optionalRefreshTimeout = 3 * time.Second

var errOutdatedRights = fmt.Errorf("%w: the rights of the request have changed, and only nodes without secrets have reported that", flow.ErrControlUnavailable)

// switchMap sets r.clusterMap if every check that the request has passed also holds on clusterMap.
func (r *request) switchMap(clusterMap *cluster.Map) error {
	previous := r.clusterMap
	r.clusterMap = clusterMap
	err := r.repeatChecks()
	if err != nil {
		r.clusterMap = previous
	}
	return err
}

func (r *request) repeatChecks() error {
	if !r.isAdmitted {
		return nil
	}
	if r.accessKey == nil {
		if err := r.authorizeAnonymous(); err != nil {
			return err
		}
	} else if err := r.authorizeSigner(); err != nil {
		return err
	}
	for _, check := range r.passedChecks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// readCachedMap returns the cached map, once its rights are recent.
func (r *request) readCachedMap() (*cluster.Map, error) {
	if r.confirmRights != nil {
		if err := r.confirmRights(r.ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", flow.ErrControlUnavailable, err)
		}
	}
	return r.source.Map(), nil
}

// confirmAccess applies the changes of rights that the gateway has received since its last check of the request. It
// precedes the admission, and follows the end of a body, which a client can delay for hours.
func (r *request) confirmAccess() error {
	current, err := r.readCachedMap()
	if err != nil || current == r.clusterMap {
		return err
	}
	if err = r.switchMap(current); err == nil || r.isMapFresh {
		return err
	}
	if refreshErr := r.refreshMapIfConnected(); r.isMapFresh {
		return refreshErr
	}
	return err
}

// refreshMap switches to a map that has every committed change.
func (r *request) refreshMap() error { return r.refreshMapWithin(controlTimeout) }

func (r *request) refreshMapWithin(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	clusterMap, err := r.source.RefreshMap(ctx)
	if err != nil {
		return fmt.Errorf("refresh cluster map: %w: %w", flow.ErrControlUnavailable, err)
	}
	r.isMapFresh = true
	return r.switchMap(clusterMap)
}

// refreshMapIfConnected is refreshMap for a request that must also be served while control is unreachable. It then keeps the map.
func (r *request) refreshMapIfConnected() error {
	isDisconnected := func() bool { return r.checkControl != nil && r.checkControl() != nil }
	if r.isMapFresh || isDisconnected() {
		return nil
	}
	if err := r.refreshMapWithin(optionalRefreshTimeout); !errors.Is(err, flow.ErrControlUnavailable) || !isDisconnected() {
		return err
	}
	return nil
}

// checkWithFreshMap runs check, and again on a refreshed map if it fails on the cached one.
func (r *request) checkWithFreshMap(check func() error) error {
	err := check()
	if err == nil || r.isMapFresh {
		return err
	}
	if err := r.refreshMap(); err != nil {
		return err
	}
	return check()
}

// requireCheck is checkWithFreshMap for a check that must also hold on every later map of the request. check reads the
// bucket and the principal from r each time.
func (r *request) requireCheck(check func() error) error {
	err := r.checkWithFreshMap(check)
	if err == nil {
		r.passedChecks = append(r.passedChecks, check)
	}
	return err
}

// confirmOptionalRight refreshes the map unless isAllowed, for a right whose absence changes the response and need not fail the request.
func (r *request) confirmOptionalRight(isAllowed bool) error {
	if isAllowed {
		return nil
	}
	return r.refreshMapIfConnected()
}
