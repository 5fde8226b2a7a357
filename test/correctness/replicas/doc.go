// Package replicas tests metadata replicas that are restarted, rolled back, diverged or in the wrong directory.
package replicas
