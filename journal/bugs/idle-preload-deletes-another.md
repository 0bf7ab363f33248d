# Preloading the installed release deleted another channel's preload

**Showed:** the launch then downloaded everything again.

**Cause:** a preload deletes those that lend it too little, and one that needs nothing is lent nothing.

**Fix:** it then deletes only what came from its own channel.

**Tests:** `preloading_the_installed_release_keeps_another_channels_preload`.

**Cost:** none.

Found by: the audit of 0.3.0.
