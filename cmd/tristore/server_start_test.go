package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
)

func TestSignalEndsAHungStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		_, err := waitForStart(ctx, func() (*node.Node, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		})
		if elapsed := time.Since(startTime); err == nil || elapsed != 70*time.Second {
			t.Errorf("error %v after %v, expected an error 10 s after the signal", err, elapsed)
		}
	})
}
