# An account in the page

## The problem
Awards, their CSV file and webhooks had the other party's profile already. But an owner could see or change its own account only at a terminal.

## What was built
The client's configuration carries the device's key, so any agent of an account can read it. A change takes the recovery code in its request, and only from the owner.

Removing a device replaces the keys under the very agent that was asked, and that agent then starts afresh.

| option | |
| --- | --- |
| Let it restart at once | The owner would often get no answer to the one request whose outcome matters most |
| Swap the keys in the running agent | The page would live on. But requests under way still hold the old client, and two clients would share one journal |
| Keep the page's key across the restart | The channel's serials begin again, so an old request could be replayed |
| **Put the restart off until a second after the answer** | Nothing that is safe depends on that second. The owner must open the new address |

Applying, adding a device and recovering stay commands, since there is no agent yet when they are needed.
