# The refill policy on 32 machines
