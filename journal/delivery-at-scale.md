# Delivery at scale
