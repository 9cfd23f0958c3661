/** Finds people's other ids, has the doubtful ones reviewed, and says which ids to act on. */
package io.shredlog.cli.links;
