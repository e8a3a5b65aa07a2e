# A deploy reported no missing or duplicate class

**Found by** reading.

**How it showed.** A release without one of its libraries deployed without a remark, and failed at the first step that used it. Of two versions of a library, the first by name was loaded silently.

**Fix.** `ClassPathCheck` warns of both. It does not refuse: a handler may refer to an optional class on a path that never runs, and common libraries share classes.

**Tests.** `ClassPathCheckTest`.
