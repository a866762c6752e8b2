# Pushing back at intake
