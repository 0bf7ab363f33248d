# Root in a pod's volume

## The problem

Root refuses a folder in which others may rename its files, since they could swap one for a link. Kubernetes hands over an `emptyDir` with the mode 777. With `fsGroup` it makes every folder of
a volume writable by that group, again at each start. So a game server that runs as root could not install there, and whoever deploys it cannot change those modes.

## The options

| Option | Result |
|---|---|
| Trust a mount point, or a group that root is in | A second container of the pod could then write anywhere in the first, as root |
| Become an unprivileged user | The libraries cannot, and the files would not be root's |
| Work only through descriptors of folders | The soundest, and changes no mode. It means rewriting every step that takes a path, for two systems |
| **Make such a folder sticky** | Chosen. The rules for `/tmp` then apply, and they are tested already |

Root changes a mode only at the top of a mount, or in a folder that has the setgid bit and the group of such a top, as do all between. Any other open folder is still refused.
It goes from the top down, so that no folder is changed by a path that could be swapped.

## What sticky does not cover

| Danger | Answer |
|---|---|
| Before the change, a user renames one of root's own links to a folder's name | In a group's volume no link is followed. Any other mount is refused if its top has a link of root's that leads out |
| A user makes a folder under `.ridgeline` before root does | Root takes the group's right to write from all of it, and refuses what is another's |
| `displaced` rightly holds other users' folders | Root picks a new number rather than enter one. That hole was in sticky installs too |

A first version let a dry run pass with no change of mode. But a dry run makes a trial file and sets its mode, which a swap could have aimed at any file.

A review then found two more, both by a `.ridgeline` that a neighbour makes after the check has passed: root changed a mode through their link, and made its trial file in their folder.
A check says nothing of a step that was missing. So both now use only a path that one walk has found whole, with nothing on it that can be swapped.

## The cost

The mode stays changed, since another update may rely on it. So the volume's other users can no longer delete each other's files in those folders.
The tests set the modes as Kubernetes documents them. No real cluster was used.
