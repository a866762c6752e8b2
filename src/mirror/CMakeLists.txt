harbor_layer(mirror USES partition TEST_USES sim)
