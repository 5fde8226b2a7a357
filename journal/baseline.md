# Baseline

`v0.1.0` is commit `125f8c4f0ea4067d2ed8a2640478373ce0a73663`: the first version that ran the main job end to end. Later
measurements compare against it. On one 32-core machine with 20 ms between sites it met the objective at
3,000 PUT/s with 12.1 server cores, and collapsed at 4,000 PUT/s (measured at `f0f36c1`, a few commits earlier).
