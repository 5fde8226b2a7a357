//go:build !amd64

package md5batch

func selectBlockFunction() blockFunction { return nil }
