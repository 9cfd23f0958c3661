/** What the controller does once, after an upgrade, to mend what an earlier release left. */
package io.shredlog.migration.upgrade;
