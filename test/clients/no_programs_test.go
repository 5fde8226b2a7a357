//go:build !clients

package clients_test

func getProgramTests() map[string]clientTest { return map[string]clientTest{} }
