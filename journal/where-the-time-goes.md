# Where the time goes at full size

## Question

One machine has no network, no slow hosts and only nine index stores. At 500 machines and 9,000 drives: which stage of a PUT holds the
typical time and which the slowest 1%, are the machines busy or waiting, and why are the last ones last? The same is asked
beyond the design rate, and with a site paused while 150 drives rebuild.
