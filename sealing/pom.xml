<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.1.0-SNAPSHOT</version></parent>
  <artifactId>shredlog-sealing</artifactId>
  <description>Policies, and the sealing, opening and masking of events.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-records</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-runtime</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
