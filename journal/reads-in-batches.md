# Reads in batches
