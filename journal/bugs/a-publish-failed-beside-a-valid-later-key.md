# A publish failed beside a valid later key

**How it showed.** One of 41 publishes of a folder exited 4 during a replacement of keys, though the new key was in its `keys` folder.

**Cause.** Only the upload and the channel's move went on with the next key. The checks and the making of the release did not.

**Fix.** Any step that fails for a revoked key begins the publish again with the next one. The first look at the channel still counts.

**Test.** `a_publish_whose_key_is_revoked_before_its_upload_goes_on_with_the_next`.

**Cost.** The build is read again.

Found by: a tester of keys.
