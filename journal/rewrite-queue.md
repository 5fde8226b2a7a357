# The queue of rewrites
