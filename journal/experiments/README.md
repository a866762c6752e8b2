# Experiments

The programs and patches that some entries cite.
