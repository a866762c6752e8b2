harbor_layer(backup USES objects operate)
