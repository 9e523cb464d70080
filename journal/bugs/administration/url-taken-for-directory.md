# A URL was taken for a local directory

**Found by** an independent tester (a model).

`weir backup create client.toml s3://bucket/weir` wrote to the local directory `s3:`, and reported a backup. Only `git import` and `git export` had a check.

The command line now checks every parsed argument whose type is a path, so a new command needs no code for it. A check in each command was rejected, since that is how this one was missed.
A request through the socket that makes a working tree is checked where the directory is claimed.

`backup create` also refuses `HOST:/PATH` and `USER@HOST:PATH`, the forms of scp and rsync, for which it reported a backup too. git's rule, any colon before the first slash, would refuse a name
with a time of day. Other commands take these forms, since a tracked file may have such a name.

The tests are `no_command_takes_a_url_for_a_local_path` and `backup_takes_no_remote_path_of_scp_for_a_local_directory`.
