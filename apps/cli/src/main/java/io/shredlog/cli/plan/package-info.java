/** The command that says beforehand what moving many topics will take. */
package io.shredlog.cli.plan;
