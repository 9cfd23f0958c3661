<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats><format>tar.gz</format></formats>
  <fileSets>
    <fileSet>
      <directory>${project.build.directory}/shredlog</directory>
      <outputDirectory/>
      <includes><include>bin/*</include><include>lib/*.jar</include><include>share/*</include></includes>
    </fileSet>
    <fileSet>
      <directory>..</directory>
      <outputDirectory/>
      <includes><include>README.md</include><include>CHANGELOG.md</include><include>LICENSE</include><include>docs/**</include></includes>
    </fileSet>
  </fileSets>
</assembly>
