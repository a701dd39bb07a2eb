# H232: chains miss the deadline after a power loss at the customer's peak

**Question for a quiet machine of 32 cores:** between the restart and each chain's first certificate, what do the nodes wait for?
