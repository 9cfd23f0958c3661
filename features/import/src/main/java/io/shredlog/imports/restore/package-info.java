/** Carries imports through a backup, a drill and a takeover. */
package io.shredlog.imports.restore;
